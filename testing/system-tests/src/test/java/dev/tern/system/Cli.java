package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.Tern;
import dev.tern.node.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import tools.jackson.databind.JsonNode;

/** Runs {@code tern} inside the test's JVM. The nodes that it starts run the code under test. */
public final class Cli {
  public static final Path ROOT = Path.of(System.getProperty("tern.root"));

  static {
    // Controllers start sooner from a release, which has their class archives.
    String release = System.getProperty("tern.release");
    if (release == null) {
      System.setProperty("tern.home", ROOT.resolve("packaging/release").toString());
      System.setProperty("tern.classpath", System.getProperty("java.class.path"));
    } else {
      System.setProperty("tern.home", release);
    }
    System.setProperty(
        "tern.switch", ROOT.resolve("testing/simswitch/target/tern-switch").toString());
  }

  /** How a command ended. */
  public record Result(int exitCode, String out, String err) {
    /** Asserts success. */
    public Result ok() {
      assertThat(exitCode).as(err + out).isZero();
      return this;
    }

    public JsonNode json() {
      return Json.MAPPER.readTree(ok().out);
    }
  }

  private Cli() {}

  public static Result run(String... arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exitCode =
        Tern.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments);
    return new Result(exitCode, out.toString(), err.toString());
  }
}
