package dev.tern.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;

/** Runs the commands that make and mount file systems. */
final class Shell {
  private Shell() {}

  static void run(Path folder, String script) throws Exception {
    assertThat(succeeds(folder, script)).as(script).isTrue();
  }

  static boolean succeeds(Path folder, String script) throws Exception {
    var shell = new ProcessBuilder("sh", "-c", "PATH=$PATH:/usr/sbin; " + script);
    return shell.directory(folder.toFile()).redirectErrorStream(true).start().waitFor() == 0;
  }
}
