package io.shardgate.acceptance.commands;

import io.shardgate.acceptance.fixture.RunningCommand;
import net.jqwik.api.lifecycle.LifecycleContext;
import net.jqwik.api.lifecycle.SkipExecutionHook;
import org.opentest4j.TestAbortedException;

/** Skips a class of properties without {@code valkey-server}. jqwik reports a failed assumption as an error. */
public final class ValkeyRequirement implements SkipExecutionHook {
    @Override
    public SkipResult shouldBeSkipped(LifecycleContext context) {
        try {
            RunningCommand.findProgram("valkey-server");
            return SkipResult.doNotSkip();
        } catch (TestAbortedException e) {
            return SkipResult.skip(e.getMessage());
        }
    }
}
