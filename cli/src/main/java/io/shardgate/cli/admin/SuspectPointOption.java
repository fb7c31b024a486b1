package io.shardgate.cli.admin;

import io.shardgate.cli.text.CliException;
import java.util.List;
import picocli.CommandLine.Option;

/** Decides whether a restore uses a {@linkplain io.shardgate.backup.SuspectPoints suspect point}. */
final class SuspectPointOption {
    @Option(
            names = "--allow-suspect-point",
            description =
                    "Restore a point that may have the rows of a wrong store, or of another copy of the cluster, or that replaces a missing one.")
    private boolean isAllowed;

    void checkReasons(List<String> reasons) {
        if (!reasons.isEmpty() && !isAllowed) {
            throw new CliException("nothing was restored, because the point is suspect: " + String.join("; ", reasons)
                    + ". Choose another --time, or add --allow-suspect-point");
        }
        reasons.forEach(reason -> System.err.println("shardgate: using a suspect point: " + reason));
    }
}
