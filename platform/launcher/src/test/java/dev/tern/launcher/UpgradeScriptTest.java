package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which processes {@code tools/upgrade-test} ends. A script stands for Tern, and fails early. */
class UpgradeScriptTest {
  @TempDir Path root;

  @BeforeEach
  void needsRoot() {
    assumeTrue(Namespaces.permitted());
  }

  @Test
  void aStrangerWithTheIdOfItsEndedLoadLivesOn() throws IOException {
    String takeTheId =
        """
        kill $load
        until [ "$!" = $load ]; do
          sleep 0.05
          echo $((load - 1)) >/proc/sys/kernel/ns_last_pid
          sleep 600 &
        done
        echo $! >stranger
        """;
    // Only a process that got no fatal signal can still be stopped.
    String judge =
        """
        [ "$(cat stranger)" = $load ]
        kill -STOP $load || exit 0
        until grep -q '^State:.T' /proc/$load/status; do [ -e /proc/$load/cwd ] || exit 0; sleep 0.05; done
        echo lives
        """;
    assertThat(run(takeTheId, judge)).contains("lives");
  }

  @Test
  void itsLoadEndsWithIt() throws IOException {
    assertThat(run(":", "while [ -e /proc/$load/cwd ]; do sleep 0.05; done; echo ended"))
        .contains("ended");
  }

  private String run(String lastStep, String afterwards) throws IOException {
    Path script = Folders.create(root.resolve("tools")).resolve("upgrade-test");
    Files.copy(Path.of(System.getProperty("tern.root"), "tools/upgrade-test"), script);
    String tern =
        """
        #!/bin/sh
        case $1 in
          load) echo $$ >load; echo measuring >&2; exec sleep 600 ;;
          apply) load=$(cat load)
        %s
          exit 1 ;;
        esac
        """
            .formatted(lastStep);
    for (Path folder : List.of(root, Folders.create(root.resolve("target/tern/bin")))) {
      Files.setPosixFilePermissions(
          Files.writeString(folder.resolve("tern"), tern),
          PosixFilePermissions.fromString("rwx------"));
    }
    return Shell.run(
        "cd %s\nTMPDIR=$PWD timeout -s KILL 60 unshare --pid --fork --kill-child --mount-proc sh -ec %s"
            .formatted(
                Shell.quote(root.toString()),
                Shell.quote(
                    "! sh tools/upgrade-test ./tern >log 2>&1\nload=$(cat load)\n" + afterwards)));
  }
}
