package dev.tern.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** Runs shell scripts, each in a session of its own, where a terminal's Ctrl-C cannot cut it. */
final class Shell {
  private Shell() {}

  static String quote(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }

  static String quote(List<String> words) {
    return words.stream().map(Shell::quote).collect(joining(" "));
  }

  /** Returns what the script printed. It stops at the first command that fails. */
  static String run(String script) {
    try {
      Process shell =
          new ProcessBuilder("setsid", "--wait", "sh", "-e").redirectErrorStream(true).start();
      // The braces make the shell read all of its input before it prints anything.
      try (OutputStream input = shell.getOutputStream()) {
        input.write(("{\n" + script + "\n} </dev/null\n").getBytes(UTF_8));
      }
      String output = new String(shell.getInputStream().readAllBytes(), UTF_8);
      if (shell.onExit().join().exitValue() != 0) {
        throw new IllegalStateException(output.strip());
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
