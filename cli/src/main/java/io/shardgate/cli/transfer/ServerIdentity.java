package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.text.CliException;
import io.shardgate.cli.transfer.ServerConnection.RetryableReplyException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Proves that all connections of an endpoint reach the data that its first one reached: the same Redis process in the same role,
 * or the same cluster. Thread-safe.
 */
public final class ServerIdentity {
    private static final List<String> FIELD_NAMES = List.of("run_id", "role", "cluster_id");

    private @Nullable Map<String, String> firstInfo;

    static Map<String, String> parseInfo(byte[] text) {
        return new String(text, UTF_8)
                .lines()
                .map(line -> line.split(":", 2))
                .filter(parts -> parts.length == 2)
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1], (first, _) -> first));
    }

    static boolean isReplica(Map<String, String> info) {
        return !info.getOrDefault("role", "master").equals("master");
    }

    /** Throws a CliException unless {@code info} is of the same server as in the first call, and that server's data is current. */
    synchronized void verifyInfo(String role, Map<String, String> info) throws RetryableReplyException {
        if ("1".equals(info.get("loading"))) {
            throw new RetryableReplyException("LOADING it is still starting");
        } else if (firstInfo == null) {
            firstInfo = info;
        }
        for (String name : FIELD_NAMES) {
            compareField(role, name, firstInfo, info);
        }
        if (isReplica(info)) {
            if (!"up".equals(info.get("master_link_status"))) {
                throw new CliException("the " + role + " is a replica with master_link_status="
                        + info.get("master_link_status") + ", so its data may be outdated; use its primary");
            }
            // A primary also renews this ID without a change of its data.
            compareField(role, "master_replid", firstInfo, info);
        }
    }

    private static void compareField(
            String role, String name, Map<String, String> expected, Map<String, String> actual) {
        if (!Objects.equals(expected.get(name), actual.get(name))) {
            throw new CliException(
                    "the " + role + " has restarted or failed over, or its address reaches several servers: "
                            + name + "=" + actual.get(name) + ", expected " + expected.get(name)
                            + "; check its data before you repeat the command");
        }
    }
}
