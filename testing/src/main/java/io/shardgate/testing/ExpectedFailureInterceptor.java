package io.shardgate.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the result of a test that has {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        expectFailure(
                invocation,
                method.getExecutable().getAnnotation(ExpectedFailure.class).value());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    static void expectFailure(Invocation<?> invocation, String expectedMessage) throws Throwable {
        try {
            invocation.proceed();
        } catch (Throwable failure) {
            if (String.valueOf(failure.getMessage()).contains(expectedMessage)) {
                return;
            }
            throw failure;
        }
        throw new AssertionError("the test passed; remove its @ExpectedFailure and its line in the known issues");
    }
}
