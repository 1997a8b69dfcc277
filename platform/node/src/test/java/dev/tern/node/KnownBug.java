package dev.tern.node;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test as expected to fail, because it shows a bug that is still open. The test sets the
 * scene as any other does, and wraps in {@link KnownBugs#demand} only the assertions that the bug
 * breaks. It is then reported as skipped. A failure anywhere else fails the run, and so does a test
 * that passes: take the mark and the wrapper off when the bug is fixed.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBugs.class)
public @interface KnownBug {
  /** The name of its file in journal/bugs, without ".md". */
  String value();

  /** Whether the bug is a race, so that the test may pass. */
  boolean sometimes() default false;
}
