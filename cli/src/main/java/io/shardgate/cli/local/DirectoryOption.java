package io.shardgate.cli.local;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the commands that apply only to a local cluster. */
public final class DirectoryOption {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "The directory of the local cluster.")
    private Path path;

    public Path getPath() {
        return path;
    }
}
