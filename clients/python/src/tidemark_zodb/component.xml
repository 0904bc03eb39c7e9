<component prefix="tidemark_zodb.config">
  <import package="ZODB"/>
  <sectiontype name="tidemark" implements="ZODB.storage" datatype=".StorageFactory">
    <key name="socket" required="yes">
      <description>The path of the agent's socket.</description>
    </key>
    <key name="read-only" datatype="boolean" default="false"/>
    <key name="timeout" datatype="time-interval" default="10s">
      <description>How long a call waits for an absent agent.</description>
    </key>
    <key name="server-sync" datatype="boolean" default="false">
      <description>Whether each snapshot includes every commit saved before it.</description>
    </key>
    <key name="pack-gc" datatype="boolean">
      <description>
        Whether a pack deletes unreachable objects. By default it does, unless the database was
        ever opened beside others.
      </description>
    </key>
  </sectiontype>
</component>
