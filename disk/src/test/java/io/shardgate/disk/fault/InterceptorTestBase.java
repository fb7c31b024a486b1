package io.shardgate.disk.fault;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a directory whose file system calls are intercepted. It is kept after a failure. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public abstract class InterceptorTestBase {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    protected Path directory;

    protected FileInterceptor interceptor;

    @BeforeEach
    protected void startInterceptor() throws IOException {
        directory = directory.toRealPath();
        interceptor = new FileInterceptor(directory);
    }

    @AfterEach
    protected void closeInterceptor() {
        if (interceptor != null) {
            interceptor.close();
        }
    }
}
