package io.shardgate.cli.transfer;

import io.shardgate.cli.text.CliException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes the {@link SourceFence} outlast a restart and a failover: the source and each of its replicas must have it in their files. */
final class PermanentFence {
    /** A client that only fetches a snapshot has the port 0. */
    private static final Pattern REPLICA_PATTERN = Pattern.compile("ip=([^,]+),port=([1-9][0-9]*),.*");

    private final Endpoint source;
    private final ServerConnection connection;
    private final boolean allowsTemporaryFence;
    private final String runId;

    /** Keeps a replica that has since disconnected, because it may have been promoted. */
    private final List<String> replicaAddresses = new ArrayList<>();

    /** The addresses at which a replica of the source has answered. */
    private final Set<String> verifiedAddresses = new HashSet<>();

    /** Throws a CliException unless the source is a primary. */
    PermanentFence(Endpoint source, ServerConnection connection, boolean allowsTemporaryFence) throws IOException {
        this.source = source;
        this.connection = connection;
        this.allowsTemporaryFence = allowsTemporaryFence;
        Map<String, String> info = connection.readInfo("default");
        runId = info.getOrDefault("run_id", "");
        if (ServerIdentity.isReplica(info)) {
            throw new CliException("--follow needs a primary, because a replica may lack its last writes");
        } else if (runId.isEmpty()) {
            throw new CliException(
                    "--follow needs the source's run_id, to verify that its connections reach one server");
        }
    }

    /** Saves the present settings of each server, so that a refusal precedes the downtime. */
    void checkServers() throws IOException {
        reportFailures(saveServers(false), "nothing was imported");
    }

    /** Requires a fenced source. Returns the operator's last step. */
    String fenceServers() throws IOException {
        List<String> failures = saveServers(true);
        reportFailures(failures, "every key of the source was copied");
        return "The source refuses writes"
                + (failures.isEmpty()
                        ? ", and CONFIG REWRITE has saved that setting on it and on replicas=" + replicaAddresses
                        : "")
                + ". After the switch, check that it is still the primary, with run_id:" + runId;
    }

    private void reportFailures(List<String> failures, String outcome) {
        if (failures.isEmpty()) {
            return;
        }
        String problem = "restart or a failover can let the source accept writes again: " + String.join("; ", failures);
        if (!allowsTemporaryFence) {
            throw new CliException(outcome + ", but a " + problem
                    + ". Repair that, or fence those servers yourself and add --allow-temporary-fence");
        }
        TransferReport.printNotice("A " + problem);
    }

    private List<String> saveServers(boolean setsFence) throws IOException {
        List<String> failures = new ArrayList<>();
        List<String> promotedAddresses = new ArrayList<>();
        new SourceFence(connection).saveSettings().forEach(failure -> failures.add("it " + failure));
        Map<String, String> sourceInfo = connection.readInfo("replication");
        addReplicas(sourceInfo);
        // A replica adds its own replicas to the list.
        for (int index = 0; index < replicaAddresses.size(); index++) {
            String address = replicaAddresses.get(index);
            try (ServerConnection replica = new ServerConnection(source.createReplicaEndpoint(address), 0)) {
                Map<String, String> info = replica.readInfo("replication");
                // Behind address translation, the address may be that of an unrelated server.
                if (!ServerIdentity.isReplica(info)
                        || !info.getOrDefault("master_replid", "").equals(sourceInfo.get("master_replid"))) {
                    // A promoted server keeps its former primary's replication ID as its second one.
                    if (verifiedAddresses.contains(address)
                            || info.getOrDefault("master_replid2", "").equals(sourceInfo.get("master_replid"))) {
                        promotedAddresses.add(address);
                    }
                    throw new CliException("that server does not replicate the source, and may have other writes");
                }
                verifiedAddresses.add(address);
                addReplicas(info);
                SourceFence fence = new SourceFence(replica);
                if (setsFence) {
                    fence.setFence();
                }
                fence.saveSettings().forEach(failure -> failures.add("replica=" + address + " " + failure));
            } catch (CliException | IOException e) {
                failures.add("replica=" + address + " cannot be fenced: " + e.getMessage());
            }
        }
        if (!promotedAddresses.isEmpty()) {
            // A later fence cannot undo those writes, so allowsTemporaryFence does not apply.
            throw new CliException(
                    "each of replicas=" + promotedAddresses
                            + " does not replicate the source any longer, and may have other writes; repeat the import from the present primary");
        }
        return failures;
    }

    private void addReplicas(Map<String, String> info) {
        for (int index = 0; info.containsKey("slave" + index); index++) {
            Matcher match = REPLICA_PATTERN.matcher(info.getOrDefault("slave" + index, ""));
            if (match.matches()) {
                String host = match.group(1);
                String address = (host.contains(":") ? "[" + host + "]" : host) + ":" + match.group(2);
                if (!replicaAddresses.contains(address)) {
                    replicaAddresses.add(address);
                }
            }
        }
    }
}
