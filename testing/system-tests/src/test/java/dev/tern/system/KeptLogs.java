package dev.tern.system;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;

/**
 * At a failure, copies the logs among the temporary files to {@code CLASS.METHOD} in the folder
 * {@code -Dtern.logs}. Only {@code ./tern test} turns it on, which gives each class a temporary
 * folder of its own and deletes that afterwards.
 */
public final class KeptLogs
    implements AfterTestExecutionCallback, AfterEachCallback, AfterAllCallback {
  private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

  /** A known bug that shows is no failure. */
  public static boolean failed(ExtensionContext context) {
    return context
        .getExecutionException()
        .filter(thrown -> !(thrown instanceof TestAbortedException))
        .isPresent();
  }

  @Override
  public void afterTestExecution(ExtensionContext context) throws IOException {
    keep(context);
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    keep(context);
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    keep(context);
  }

  private static void keep(ExtensionContext context) throws IOException {
    String method = context.getTestMethod().map(Method::getName).orElse("");
    String test = context.getRequiredTestClass().getSimpleName() + "." + method;
    Path kept = Path.of(System.getProperty("tern.logs"), test);
    if (!failed(context) || Files.exists(kept)) {
      return;
    }
    Files.walkFileTree(
        TEMPORARY,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes about)
              throws IOException {
            // The replicated log and the browser have binary files that are named by number.
            if (file.getFileName().toString().matches(".*\\D.*\\.log")) {
              Path copy = kept.resolve(TEMPORARY.relativize(file));
              Files.createDirectories(copy.getParent());
              Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
            }
            return FileVisitResult.CONTINUE;
          }

          // Nodes that still run delete files meanwhile.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException gone) {
            return FileVisitResult.CONTINUE;
          }
        });
  }
}
