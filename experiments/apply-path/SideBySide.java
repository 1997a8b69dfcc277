package dev.tern.input;

import dev.tern.config.LogFile;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Times several builds on one log, in one process and in turns of 20,000 changes, so that other work
 * on the machine slows them alike: FILE SECONDS_PER_ROW LIB_FOLDER... Prints microseconds a change.
 */
public final class SideBySide {
  public static void main(String[] args) throws Exception {
    var builds = new ArrayList<BiConsumer<Long, List<byte[]>>>();
    for (int i = 2; i < args.length; i++) {
      builds.add(load(new File(args[i])));
    }
    long[] nanos = new long[builds.size()];
    long changes = 0;
    long rowEnd = 0;
    var turn = new ArrayList<LogFile.Entry>();
    int inTurn = 0;
    try (var in = LogFile.open(args[0])) {
      for (LogFile.Entry entry; (entry = LogFile.read(in)) != null; ) {
        turn.add(entry);
        inTurn += entry.commands().size();
        if (inTurn < 20_000 && entry.timeMillis() <= rowEnd) {
          continue;
        }
        for (int i = 0; i < nanos.length; i++) {
          long start = System.nanoTime();
          for (LogFile.Entry each : turn) {
            builds.get(i).accept(each.timeMillis(), each.commands());
          }
          nanos[i] += System.nanoTime() - start;
        }
        changes += inTurn;
        inTurn = 0;
        turn.clear();
        if (entry.timeMillis() > rowEnd) {
          System.out.printf("to %4d s:", rowEnd / 1000);
          for (long each : nanos) {
            System.out.printf(" %7.2f", each / 1e3 / changes);
          }
          System.out.println();
          nanos = new long[nanos.length];
          changes = 0;
          rowEnd += 1000 * Long.parseLong(args[1]);
        }
      }
    }
  }

  @SuppressWarnings("unchecked")
  private static BiConsumer<Long, List<byte[]>> load(File lib) throws Exception {
    var urls = new ArrayList<URL>();
    urls.add(SideBySide.class.getProtectionDomain().getCodeSource().getLocation());
    for (File jar : lib.listFiles(File::isFile)) {
      urls.add(jar.toURI().toURL());
    }
    var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    return (BiConsumer<Long, List<byte[]>>)
        loader.loadClass(ApplyLog.class.getName()).getMethod("path").invoke(null);
  }
}
