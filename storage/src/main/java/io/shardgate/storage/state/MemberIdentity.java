package io.shardgate.storage.state;

/** What the member file of a stopped node says about its data directory. */
public record MemberIdentity(String nodeId, long clusterId, int groupId, long diskId, long term, boolean isBlank) {
    public static MemberIdentity decodeFile(byte[] content) {
        LocalMember.Saved saved = LocalMember.CODEC.decodeRecord(content);
        return new MemberIdentity(
                saved.nodeId(), saved.clusterId(), saved.groupId(), saved.diskId(), saved.term(), saved.isBlank());
    }

    /** Returns the member file {@code content} with another cluster ID. */
    public static byte[] replaceClusterId(byte[] content, long clusterId) {
        LocalMember.Saved saved = LocalMember.CODEC.decodeRecord(content);
        return LocalMember.CODEC.encodeRecord(new LocalMember.Saved(
                saved.nodeId(),
                clusterId,
                saved.groupId(),
                saved.term(),
                saved.fenceAttemptId(),
                saved.membership(),
                saved.isBlank(),
                saved.diskId(),
                saved.minListVersion()));
    }
}
