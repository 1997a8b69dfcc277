package dev.tern.launcher;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Where Tern's programs are. {@code bin/tern} sets the system property {@code tern.home}; a build
 * that has no such layout also sets {@code tern.classpath} and {@code tern.switch}.
 */
final class Installation {
  private Installation() {}

  private static Path home() {
    return Path.of(System.getProperty("tern.home"));
  }

  static String switchProgram() {
    String built = System.getProperty("tern.switch");
    return built != null ? built : home() + "/libexec/tern-switch";
  }

  static String delayProgram() {
    return Path.of(switchProgram()).resolveSibling("tern-delay").toString();
  }

  static List<String> ovsProgram() {
    String program = home() + "/libexec/ovs-switch";
    String classes = System.getProperty("tern.classpath");
    return classes == null
        ? List.of(program)
        : List.of("env", "TERN_CLASSPATH=" + classes, program);
  }

  static String classPath() {
    return System.getProperty("tern.classpath", home() + "/lib/controller.jar");
  }

  /** The command line that runs a controller with these JVM profiles from {@code jvm/}. */
  static List<String> tern(List<String> profiles, List<String> jvmOptions, List<String> arguments) {
    var command = new ArrayList<String>();
    command.add(System.getProperty("java.home") + "/bin/java");
    command.add("@" + home() + "/jvm/common.options");
    profiles.forEach(profile -> command.add("@" + home() + "/jvm/" + profile + ".options"));
    command.add("-Djava.library.path=" + home() + "/lib/native");
    Path cache = home().resolve("cache").resolve(profiles.getFirst() + ".jsa");
    if (Files.exists(cache)) {
      command.add("-XX:SharedArchiveFile=" + cache);
    }
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", classPath()));
    command.add("dev.tern.daemon.Daemon");
    command.addAll(arguments);
    return command;
  }
}
