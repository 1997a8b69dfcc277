package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import dev.tern.client.ApiAccess;
import dev.tern.launcher.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Runs a few client commands against a stand-in, so that the JVM can record the classes that they
 * load. Later commands start from that cache.
 *
 * <p>Every start links all of the cache, so it must stay clear of what makes certificates: that
 * would have the JVM check the signature of a large jar each time.
 */
public final class Rehearsal {
  private static final byte[] ANSWER =
      """
      {"items": [], "cursor": "", "resources": [], "group": 1,
       "node": "", "nodes": [], "lagging_switches": []}"""
          .getBytes(UTF_8);

  private Rehearsal() {}

  public static void main(String[] args) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, ANSWER.length);
          exchange.getResponseBody().write(ANSWER);
          exchange.close();
        });
    server.start();
    Path dir = Files.createTempDirectory("tern-rehearsal");
    try {
      var api = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      Folders.writeJson(dir.resolve("cluster.json"), new ApiAccess(List.of(api), "none", null));
      Path change = Files.writeString(dir.resolve("change.yaml"), "kind: tenant\nname: acme\n");
      for (String command : List.of("delete", "drain", "rules", "trace")) {
        run(command, "--help");
      }
      run("get", "ports", "--dir=" + dir);
      run("status", "--dir=" + dir, "-o=json");
      run("get", "tenants", "--dir=" + dir, "-o=yaml");
      run("apply", "-f", change.toString(), "--dir=" + dir);
    } finally {
      Folders.delete(dir);
      server.stop(0);
    }
  }

  private static void run(String... arguments) {
    var nowhere = new PrintWriter(Writer.nullWriter());
    Tern.commandLine(arguments).setOut(nowhere).setErr(nowhere).execute(arguments);
  }
}
