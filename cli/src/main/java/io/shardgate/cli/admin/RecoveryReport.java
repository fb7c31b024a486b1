package io.shardgate.cli.admin;

import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.Table;
import io.shardgate.core.admin.RecoveryPreview;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Formats what a forced recovery would keep. */
final class RecoveryReport {
    private RecoveryReport() {}

    static String formatText(RecoveryPreview preview) {
        Table members = new Table("MEMBER", "STATE", "LAST TERM", "LAST INDEX", "SHARD:SEQUENCE");
        for (RecoveryPreview.Candidate candidate : preview.candidates()) {
            String state = candidate.isBlank() ? "blank" : "has data";
            members.addRow(
                    candidate.nodeId(),
                    candidate.nodeId().equals(preview.primaryId()) ? state + ", chosen" : state,
                    candidate.logEnd().term(),
                    candidate.logEnd().index(),
                    candidate.stores().stream()
                            .map(store -> store.shardId() + ":" + store.sequence())
                            .collect(Collectors.joining(" ")));
        }
        preview.absentMemberIds().forEach(nodeId -> members.addRow(nodeId, "absent", null, null, null));
        Table shards = new Table("SHARD", "KEPT COPY", "KEPT SEQUENCE", "LAST REPORTED SEQUENCE");
        for (RecoveryPreview.ShardOutcome shard : preview.shards()) {
            shards.addRow(
                    shard.shardId(),
                    shard.holderId().isEmpty() ? "none" : shard.holderId(),
                    shard.sequence(),
                    shard.reportedSequence() == 0 ? null : shard.reportedSequence());
        }
        return members + "\n\n" + shards
                + preview.waitReasons().stream()
                        .map(reason -> "\nFirst, " + Table.escapeControlCharacters(reason))
                        .collect(Collectors.joining());
    }

    static ObjectNode formatJson(RecoveryPreview preview) {
        ObjectNode json = Output.createObject()
                .put("group", preview.groupId())
                .put("primary", preview.primaryId().isEmpty() ? null : preview.primaryId());
        ArrayNode candidates = json.putArray("candidates");
        for (RecoveryPreview.Candidate candidate : preview.candidates()) {
            ArrayNode stores = candidates
                    .addObject()
                    .put("id", candidate.nodeId())
                    .put("blank", candidate.isBlank())
                    .put("lastTerm", candidate.logEnd().term())
                    .put("lastIndex", candidate.logEnd().index())
                    .putArray("stores");
            candidate
                    .stores()
                    .forEach(store ->
                            stores.addObject().put("shard", store.shardId()).put("sequence", store.sequence()));
        }
        preview.absentMemberIds().forEach(json.putArray("absentMembers")::add);
        ArrayNode shards = json.putArray("shards");
        for (RecoveryPreview.ShardOutcome shard : preview.shards()) {
            shards.addObject()
                    .put("id", shard.shardId())
                    .put("holder", shard.holderId().isEmpty() ? null : shard.holderId())
                    .put("sequence", shard.sequence())
                    .put("reportedSequence", shard.reportedSequence());
        }
        preview.waitReasons().forEach(json.putArray("waitReasons")::add);
        return json;
    }
}
