package io.shardgate.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an entry of the known issues. The test runs, and passes only if it throws with a message that
 * contains {@link #value}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("expected-failure")
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
    String value();
}
