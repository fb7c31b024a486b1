package io.shardgate.testing;

import static io.shardgate.testing.ExpectedFailureInterceptor.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @ExpectedFailure("gold")
    void acceptsFailureWithExpectedMessage() {
        assertThat(Integer.parseInt("90")).as("gold").isEqualTo(100);
    }

    @Test
    void rejectsPassingTest() {
        assertThatThrownBy(() -> expectFailure(() -> null, "gold")).hasMessageContaining("the test passed");
    }

    @Test
    void rethrowsFailureWithOtherMessage() {
        IllegalStateException failure = new IllegalStateException("the cluster did not start");
        assertThatThrownBy(() -> expectFailure(
                        () -> {
                            throw failure;
                        },
                        "gold"))
                .isSameAs(failure);
    }
}
