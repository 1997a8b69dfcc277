package dev.tern.config;

import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Has several builds {@link Replay} a log in one process, in short turns, so that a busy machine
 * slows all alike: FILE CLASSES BUILD... A build is a list of class folders and "lib" folders.
 */
public final class InTurns {
  public static void main(String[] args) throws Exception {
    List<Class<?>> replays = new ArrayList<>();
    for (int i = 2; i < args.length; i++) {
      List<URL> path = new ArrayList<>(List.of(Path.of(args[1]).toUri().toURL()));
      for (String part : args[i].split(":")) {
        for (Path each : part.endsWith("lib") ? Files.list(Path.of(part)).toList() : List.of(Path.of(part))) {
          path.add(each.toUri().toURL());
        }
      }
      var loader = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
      replays.add(loader.loadClass("dev.tern.config.Replay"));
      replays.getLast().getMethod("open", String.class).invoke(null, args[0]);
    }
    for (boolean more = true; more; ) {
      for (Class<?> replay : replays) {
        Method turn = replay.getMethod("turn");
        more = (Boolean) turn.invoke(null);
      }
    }
    for (Class<?> replay : replays) {
      replay.getMethod("report").invoke(null);
    }
  }
}
