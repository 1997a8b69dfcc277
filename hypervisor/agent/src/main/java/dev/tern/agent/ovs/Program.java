package dev.tern.agent.ovs;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Runs another program to its end. */
public final class Program {
  private Program() {}

  /** Returns what it printed. */
  public static String run(List<String> command) throws IOException {
    var output = new StringBuilder();
    run(command, line -> output.append(line).append('\n'));
    return output.toString();
  }

  /** Hands on each line that it prints, since there may be millions. */
  public static void run(List<String> command, Consumer<String> lines) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String last = "";
    try (BufferedReader output = process.inputReader()) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        lines.accept(line);
        last = line;
      }
    }
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command.getFirst() + " failed: " + last);
    }
  }
}
