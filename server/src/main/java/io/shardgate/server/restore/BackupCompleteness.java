package io.shardgate.server.restore;

import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.MetadataImport;
import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.topology.Member;
import io.shardgate.storage.state.MemberIdentity;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A backup is complete if it has metadata that no storage directory is ahead of, and two current directories of each group. Each commit is on two
 * of a group's three disks, so any two have every commit.
 */
public final class BackupCompleteness {
    private BackupCompleteness() {}

    /** Returns why the backup may lack acknowledged writes, or an empty list. */
    public static List<String> listProblems(BackupManifest manifest) {
        Map<String, byte[]> contents = manifest.decodeMetadata();
        FormatLevels.checkSupported(
                "the backup",
                StoredMetadata.decodeFormatLevel(contents.get(MetadataStore.FORMAT_KEY)),
                FormatLevels.MAX_SUPPORTED);
        StoredMetadata metadata = StoredMetadata.decodeEntries(contents);
        if (metadata.cluster().clusterId() == 0) {
            return List.of("no coordinator's directory has the metadata of an initialized cluster");
        }
        List<MemberIdentity> members = manifest.storageNodes().stream()
                .map(BackupManifest.StorageCopy::member)
                .toList();
        List<String> problems = new ArrayList<>();
        MetadataImport.findUnfinishedRestore(metadata).ifPresent(problems::add);
        Set<String> nodeIds = new HashSet<>();
        for (MemberIdentity member : members) {
            if (!nodeIds.add(member.nodeId())) {
                problems.add(member.nodeId() + " has two different directories");
            }
            findMemberProblem(metadata, member).ifPresent(problems::add);
        }
        metadata.groups().stream()
                .filter(group -> group.allocatedTerm() > 0
                        && !metadata.cluster().removedGroupIds().contains(group.groupId()))
                .forEach(group -> findGroupProblem(group, manifest).ifPresent(problems::add));
        return problems;
    }

    /** Returns {@link #listProblems}, or else the groups whose logs may be truncated, because release 0.1.0 did not record their end. */
    public static List<String> listProblemsAndUnprovenLogs(BackupManifest manifest) {
        List<String> problems = listProblems(manifest);
        if (!problems.isEmpty()) {
            return problems;
        }
        return manifest.storageNodes().stream()
                .filter(copy -> !copy.member().isBlank())
                .collect(Collectors.groupingBy(copy -> copy.member().groupId(), TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .filter(group ->
                        group.getValue().stream().noneMatch(copy -> copy.files().containsKey("live/log/last-blocks")))
                .map(group ->
                        "group " + group.getKey() + " was copied before release 0.2.0, so its last log segments may"
                                + " be missing unnoticed; if the copies are whole, restore them with "
                                + DirectoryRestore.ALLOW_INCOMPLETE_OPTION)
                .toList();
    }

    /** Returns the defects of single directories, which a complete backup may have too. */
    public static List<String> listDefects(BackupManifest manifest) {
        return manifest.storageNodes().stream()
                .flatMap(copy ->
                        copy.defects().stream().map(defect -> copy.member().nodeId() + " " + defect))
                .toList();
    }

    private static Optional<String> findMemberProblem(StoredMetadata metadata, MemberIdentity member) {
        if (member.clusterId() != metadata.cluster().clusterId()) {
            return Optional.of(
                    member.nodeId() + " has clusterId=" + member.clusterId() + ", but the coordinators have clusterId="
                            + metadata.cluster().clusterId());
        }
        boolean isTermKnown = metadata.cluster().removedGroupIds().contains(member.groupId())
                || metadata.groups().stream()
                        .anyMatch(
                                group -> group.groupId() == member.groupId() && group.allocatedTerm() >= member.term());
        return isTermKnown
                ? Optional.empty()
                : Optional.of(member.nodeId() + " was copied later than the coordinators, which lack term="
                        + member.term() + " of groupId=" + member.groupId());
    }

    /** Two members store each term before it is appointed, so a directory of an earlier term may be from an earlier backup. */
    private static Optional<String> findGroupProblem(GroupRecord group, BackupManifest manifest) {
        long lastTerm = Math.max(
                group.appointedTerm(), group.route() == null ? 0 : group.route().term());
        List<String> defects = new ArrayList<>();
        for (Member listed : group.membership().members()) {
            BackupManifest.StorageCopy copy = manifest.findStorageCopy(listed.nodeId())
                    .filter(found -> found.member().groupId() == group.groupId())
                    .orElse(null);
            if (copy == null) {
                defects.add(listed.nodeId() + " is missing");
            } else if (copy.member().isBlank()
                    || (listed.diskId() != 0 && listed.diskId() != copy.member().diskId())) {
                defects.add(listed.nodeId() + " is blank or was replaced");
            } else if (copy.member().term() < lastTerm) {
                defects.add(listed.nodeId() + " has term=" + copy.member().term() + " instead of " + lastTerm);
            } else if (!copy.defects().isEmpty()) {
                defects.add(listed.nodeId() + " " + copy.defects().getFirst());
            }
        }
        return defects.size() < 2
                ? Optional.empty()
                : Optional.of("group " + group.groupId() + " needs two current directories, but "
                        + String.join(", and ", defects));
    }
}
