package dev.tern.system.stacks;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIf;

/** Tests whose machines have Linux's TCP/IP stack. {@code tools/kernel-test} runs them too. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag("forwarding")
@EnabledIf(
    value = "dev.tern.system.Rack#permitted",
    disabledReason = "real TCP/IP stacks need root, to make network namespaces and taps")
public @interface RealStacks {}
