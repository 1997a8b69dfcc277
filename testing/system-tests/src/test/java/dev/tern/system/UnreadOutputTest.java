package dev.tern.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadOutputTest {
  /** The release's own script, with the code under test. */
  private static Path install(Path home) throws IOException {
    Path release = Cli.ROOT.resolve("packaging/release");
    for (String folder : List.of("jvm", "libexec")) {
      Files.createSymbolicLink(home.resolve(folder), release.resolve(folder));
    }
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(":", -1))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(joining(" ")));
    Path jar = Files.createDirectory(home.resolve("lib")).resolve("controller.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return Files.copy(
        release.resolve("bin/tern"), Files.createDirectory(home.resolve("bin")).resolve("tern"));
  }

  @Test
  void aControllerThatIsOutOfMemoryExitsAndSaysWhyThoughItsOutputIsFull(@TempDir Path home)
      throws Exception {
    // The JDK would empty a pipe of its own once the process has exited.
    Path pipe = home.resolve("output");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    String fillAndRun =
        "exec >$1; dd if=/dev/zero of=/dev/stdout oflag=nonblock; exec sh $0 logical --help";
    var command =
        new ProcessBuilder("sh", "-c", fillAndRun, install(home).toString(), pipe.toString());
    command.environment().put("TERN_JAVA_OPTS", "-XX:MetaspaceSize=1m -XX:MaxMetaspaceSize=1m");
    Process controller = command.start();
    try (var output = Files.newInputStream(pipe)) {
      assertThat(controller.waitFor(60, TimeUnit.SECONDS)).as("it exits").isTrue();
      assertThat(new String(output.readAllBytes(), UTF_8).trim()).contains("OutOfMemoryError");
    } finally {
      controller.destroyForcibly();
    }
  }
}
