- name: Require the release
  ansible.builtin.assert:
    that: insitu_archive is defined and insitu_release is file
    fail_msg: Give the release, as in -e insitu_archive=insitu.tar.gz
    quiet: true
  run_once: true

- name: Install Java
  ansible.builtin.package: {name: "{{ insitu_java_package }}"}
  tags: system

- name: Add the user
  ansible.builtin.user: {name: "{{ insitu_user }}", system: true, create_home: false}
  tags: system

- name: Tell this release from others
  ansible.builtin.stat: {path: "{{ insitu_release }}", checksum_algorithm: sha256}
  register: insitu_sum
  delegate_to: localhost
  become: false
  run_once: true

# Each release has a folder of its own, since a running node goes on reading its jars.
- name: Unpack the release
  vars:
    home: "{{ insitu_root }}/opt/insitu-{{ insitu_sum.stat.checksum[:12] }}"
  block:
    - name: Make its folder
      ansible.builtin.file: {path: "{{ item }}", state: directory, mode: "0755"}
      loop: ["{{ home }}", "{{ insitu_root }}/etc/systemd/system"]

    - name: Fill it
      ansible.builtin.unarchive:
        src: "{{ insitu_release }}"
        dest: "{{ home }}"
        extra_opts: [--strip-components=1, --no-same-owner]
        creates: "{{ home }}/unpacked"

    - name: Mark it as whole
      ansible.builtin.copy: {content: "", dest: "{{ home }}/unpacked", mode: "0644"}

    - name: Let nodes start from it
      ansible.builtin.file: {src: "{{ home }}", path: "{{ insitu_root }}/opt/insitu", state: link}

    - name: Install the unit
      ansible.builtin.copy:
        src: "{{ home }}/insitu@.service"
        remote_src: true
        dest: "{{ insitu_root }}/etc/systemd/system/insitu@.service"
        mode: "0644"
      register: insitu_unit

- name: Make the nodes' folders
  ansible.builtin.file: {path: "{{ insitu_state }}/{{ item }}", state: directory, owner: "{{ insitu_user }}", mode: "0700"}
  loop: "{{ ['', 'nodes'] + insitu_nodes | map(attribute='name') | map('regex_replace', '^', 'nodes/') | list }}"

# A machine gets neither the operator's folder nor the keys of another's nodes.
- name: Copy this machine's part of the deployment
  ansible.builtin.copy:
    src: "{{ item }}"
    dest: "{{ insitu_state }}/{{ item | relpath(insitu_folder) }}"
    owner: "{{ insitu_user }}"
    mode: "0600"
  diff: false
  loop: >-
    {%- set patterns = [insitu_folder ~ '/*.json', insitu_folder ~ '/*.sql', insitu_folder ~ '/*.pem'] -%}
    {%- for node in insitu_nodes -%}{{ patterns.append(insitu_folder ~ '/nodes/' ~ node.name ~ '/*') or '' }}{%- endfor -%}
    {{ query('fileglob', *patterns) }}
  loop_control: {label: "{{ item | relpath(insitu_folder) }}"}

- name: Set the Java options
  vars:
    options: "{{ insitu_member_java_options if item.site else insitu_coordinator_java_options }}"
  ansible.builtin.copy:
    content: "INSITU_JAVA_OPTIONS=\"{{ options }}\"\n"
    dest: "{{ insitu_state }}/nodes/{{ item.name }}/environment"
    owner: "{{ insitu_user }}"
    mode: "0600"
  when: options != ''
  loop: "{{ insitu_nodes }}"
  loop_control: {label: "{{ item.name }}"}

- name: Start the nodes that don't run
  ansible.builtin.systemd:
    name: insitu@{{ item.name }}
    enabled: true
    state: started
    daemon_reload: "{{ insitu_unit is changed }}"
  loop: "{{ insitu_nodes }}"
  loop_control: {label: "{{ item.name }}"}

- name: Wait for the coordinators
  ansible.builtin.import_tasks: ready.yml
  vars: {awaited: "{{ insitu_nodes | rejectattr('site') | list }}"}

# The cluster is asked, so that a play that has stopped halfway can just be run again.
- name: Tell the cluster of added and removed sites
  vars:
    coordinator: "{{ insitu_coordinators | last }}"
  when: inventory_hostname == coordinator.machine
  block:
    - name: Ask for its sites
      ansible.builtin.uri:
        url: "{{ insitu_all.scheme }}://{{ coordinator.http }}/v1/overview"
        headers: {Authorization: "Bearer {{ insitu_all.token }}"}
        ca_path: "{{ insitu_authority }}"
        use_proxy: false
      register: insitu_overview
      until: insitu_overview.status == 200
      retries: "{{ insitu_tries }}"
      delay: 2
      no_log: true

    - name: Restart one coordinator, which puts them into the alert log
      ansible.builtin.include_tasks: restart-coordinator.yml
      when: insitu_overview.json.sites | map(attribute='name') | sort != insitu_all.sites | sort

- name: Wait for the sites
  ansible.builtin.import_tasks: ready.yml
  vars: {awaited: "{{ insitu_nodes | selectattr('site') | list }}"}
