package dev.tern.node;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Judges the tests that are marked as a {@link KnownBug}. */
public final class KnownBugs implements InvocationInterceptor {
  private static final class Shown extends AssertionError {
    private static final long serialVersionUID = 1;

    Shown(AssertionError broken) {
      super(broken.getMessage(), broken);
    }
  }

  /** Runs assertions of the right behaviour. Only their failure counts as the bug. */
  public static void demand(Runnable assertions) {
    try {
      assertions.run();
    } catch (AssertionError broken) {
      throw new Shown(broken);
    }
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    judge(test, call.getExecutable().getAnnotation(KnownBug.class));
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }

  static void judge(Invocation<Void> test, KnownBug bug) throws Throwable {
    try {
      test.proceed();
    } catch (Shown shown) {
      throw new TestAbortedException("known bug: journal/bugs/" + bug.value() + ".md", shown);
    }
    if (!bug.sometimes()) {
      throw new AssertionError("the known bug " + bug.value() + " no longer shows");
    }
  }
}
