package io.shardgate.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class SmallestMemoryTest {
    @Test
    @ExpectedFailure("the heap limit with the smallest --memory")
    void heapFitsInTheSmallestMemory() {
        ProcessResources resources = new ProcessResources(ResourceOptions.MIN_MEMORY_BYTES, 1, true);

        assertThat(resources.getHeapLimitBytes(Role.STORAGE))
                .as("the heap limit with the smallest --memory")
                .isLessThan(resources.memoryBytes());
    }
}
