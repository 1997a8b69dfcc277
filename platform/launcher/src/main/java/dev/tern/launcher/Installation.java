package dev.tern.launcher;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

  /**
   * A controller's command line with another main class, and another release's jars and options.
   */
  static List<String> runBy(List<String> tern, Class<?> main, @Nullable Path release) {
    String from = Objects.requireNonNullElse(release, home()).toAbsolutePath() + "/";
    var command = new ArrayList<>(tern);
    command.removeIf(word -> word.contains(home() + "/cache/"));
    command.replaceAll(word -> word.replace(home() + "/", from));
    command.removeIf(word -> word.startsWith("@") && !Files.exists(Path.of(word.substring(1))));
    int classes = command.indexOf("-cp") + 1;
    String extra = main.getProtectionDomain().getCodeSource().getLocation().getPath();
    command.set(classes, command.get(classes) + ":" + extra);
    command.set(classes + 1, main.getName());
    return command;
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
