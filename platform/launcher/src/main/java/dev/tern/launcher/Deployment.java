package dev.tern.launcher;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.client.ApiAccess;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.function.UnaryOperator;

/** Writes what a cluster starts from: its cluster file, operator token and certificates. */
public final class Deployment {
  /** The cluster file's name in a folder that Tern lays out. */
  public static final String FILE = ClusterFile.USUAL_NAME;

  public static final String TLS_FOLDER = "tls";

  private static final SecureRandom RANDOM = new SecureRandom();

  private Deployment() {}

  public static String newToken() {
    byte[] secret = new byte[24];
    RANDOM.nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  /** Writes the cluster file, which holds no secret, and the certificates that its nodes lack. */
  public static void write(Path file, ClusterFile cluster) {
    String tls = cluster.tls();
    if (tls != null) {
      Authority.open(file.resolveSibling(tls)).issueFor(cluster);
    }
    Folders.writeJson(file, cluster);
    try {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Replaces a cluster file's text at one stroke, unless the new one describes no cluster. Edits
   * take turns, also across processes.
   */
  public static synchronized void edit(Path file, UnaryOperator<String> change) {
    try (var turns =
            FileChannel.open(file.toRealPath().resolveSibling(".edit.lock"), CREATE, WRITE);
        var _ = turns.lock()) {
      Path real = file.toRealPath();
      String text = change.apply(Files.readString(real).replaceFirst("\\A\uFEFF", ""));
      ClusterFile.reader().readValue(text);
      var permissions = Files.getPosixFilePermissions(real);
      Folders.writePrivate(real, text);
      Files.setPosixFilePermissions(real, permissions);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An even number survives no more failures than one fewer, and two survive none. */
  public static void requireOdd(int inputs) {
    if (inputs % 2 == 0) {
      throw new IllegalArgumentException("--inputs must be odd: 3 or 5, or 1 for a trial");
    }
  }

  public static ApiAccess access(ClusterFile cluster, String token) {
    String tls = cluster.tls();
    return new ApiAccess(
        cluster.inputs().stream().map(input -> address(input, tls != null)).toList(),
        token,
        tls == null ? null : Path.of(tls, Authority.CERTIFICATE).toString());
  }

  static URI address(Member controller, boolean tls) {
    return URI.create(
        (tls ? "https://" : "http://") + Endpoint.spell(controller.host(), controller.port()));
  }
}
