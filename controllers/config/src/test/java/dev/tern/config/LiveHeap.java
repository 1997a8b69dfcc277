package dev.tern.config;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;

/** Measures this JVM's live objects exactly, which the heap's own figures do not. */
public final class LiveHeap {
  private LiveHeap() {}

  public static long bytes() {
    return histogram()
        .lines()
        .map(line -> line.strip().split(" +", -1))
        .filter(words -> words[0].endsWith(":") && !words[3].contains("jdk.internal.vm.Filler"))
        .mapToLong(words -> Long.parseLong(words[2]))
        .sum();
  }

  /** A line for each class, with the largest first. */
  public static String histogram() {
    try {
      return (String)
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcClassHistogram",
                  new Object[] {new String[0]},
                  new String[] {String[].class.getName()});
    } catch (JMException e) {
      throw new IllegalStateException(e);
    }
  }
}
