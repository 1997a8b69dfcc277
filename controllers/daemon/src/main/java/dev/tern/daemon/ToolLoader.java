package dev.tern.daemon;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;

/**
 * Runs a main class from another jar, in a class loader of its own. The start-up cache is recorded
 * this way, since it fits only the class path that it was recorded with.
 */
public final class ToolLoader {
  private ToolLoader() {}

  /** Takes the jar and the class's name. */
  public static void main(String[] args) throws Exception {
    try (var tools = new URLClassLoader(new URL[] {Path.of(args[0]).toUri().toURL()})) {
      tools
          .loadClass(args[1])
          .getMethod("main", String[].class)
          .invoke(null, (Object) new String[0]);
    }
  }
}
